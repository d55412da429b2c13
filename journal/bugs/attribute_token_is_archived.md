Status: limit, for modules, for lists and for short strings. An attribute is part of `state`.

# A refreshed access token was archived in plain text

**Found by** a tester of the known client reports, a model. Two archived files held a token that `state_dict`
omitted.

**Cause.** A snapshot saves every changed attribute.

**Fix.** A changed string under a name such as `access_token`, `password` or `Authorization`, in an attribute or in
its [small dicts, namespaces and dataclasses](token_records_prevent_resume.md), is left out unless the state has it anyway. It is reported like a variable outside the state, so a
wrong guess is refused by name and never lost silently.

**Second fix.** If the job's own `state_dict` method omits a changed string attribute of 16 or more characters, it is named whatever its name.
Its author has chosen what to save, and can return it or list it. Naming every changed string would refuse each job that keeps a phase's name, and a module's
`state_dict` is inherited, so it shows no such choice. A tester of that fix, a model, showed that it refused an early stopper that keeps the path of its best model, so
a path or file name is stored. Other long text, such as a generated sample, still needs a declaration: nothing tells it from a passphrase.

**Left.** Under an ordinary name, a secret is still saved if it is in a module, in a container, or shorter than 16 characters. `self.ticket = fetch()` is a
secret in one job and a position in another.

**Test.** `test_credential_that_state_dict_omits_is_named_and_not_stored` in
`tests/unit/state/test_unsaved_values.py`. The script holds.

**Cost.** A job with such an attribute must list it before it can resume.

**Third fix.** The exemption of paths also stored tokens of that form, such as Google's `1//0...` or a webhook's URL. A word of 16 characters is now accepted only
in a part of the path that exists. A token that has a `/` or a suffix, and only shorter words, is still stored. A path with a hash in it counts as
omitted text on a machine where it does not exist. `test_secret_in_the_attribute_of_a_module_is_not_stored` is expected to fail.

**Undone.** The second fix refuses every job with such an attribute, although most assign it before they read it. A placeholder that refused only a use
[gave wrong results](caught_use_of_omitted_text.md). Encrypting the text was rejected by reasoning: an archive resumes without the job's token.

**Encoded text.** A long string that the state holds inside other text, JSON, bytes or a list of codes is saved, because the checkpoint reveals it anyway.
`test_omitted_text_that_load_state_dict_assigns_is_restored` covers those, and is expected to fail for hexadecimal digits.

**Still refused.** Release 0.5.0 ran a job whose `state_dict` omits such a string or encodes it otherwise, and wrote it to checkpoints and archives, also if it was
a token. The upgrade step is to return it or to list it.
