"""The FSDP2 example through faults, and merged shards. tests/programs has more resumes."""

import os
import runpy
import signal

import pytest

import stepmark
from tests.cluster.harness import run_command
from tests.cluster.pytorch.gates import REPOSITORY, GatedRun

torch = pytest.importorskip("torch")
pytest.importorskip("torchdata")
load_file = pytest.importorskip("safetensors.torch").load_file


def assert_equal(actual, expected):
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


@pytest.mark.timeout(600)  # It takes 240 s on 2 cores beside two other tests.
def test_fsdp_example_is_bit_identical_and_loads_in_transformers(
    create_cluster, tmp_path, monkeypatch
):
    model_class = pytest.importorskip("transformers").AutoModelForCausalLM
    data = tmp_path / "data"
    monkeypatch.setattr("sys.argv", ["make_corpora.py", str(data)])
    runpy.run_path(str(REPOSITORY / "examples/pytorch/make_corpora.py"), run_name="__main__")
    job = ["examples/pytorch/fsdp_language_model.py:train", f"--data={data}"]
    job += [
        f"--model={data}/model",
        "--steps=50",
        "--evaluation-interval=5",
        "--sequence-length=16",
    ]
    clean = GatedRun(create_cluster("clean"), *job, workers=3).start()
    expected = clean.wait_for_result()

    # The first checkpoint follows an evaluation.
    run = GatedRun(cluster := create_cluster(), *job, gates={5: 1, 12: 0, 18: 2}, workers=3).start()
    run.wait_for_gate(5)
    os.kill(run.read_pids(1)[-1], signal.SIGKILL)
    run.wait_for_gate(12)
    cluster.kill()
    run.start().wait_for_gate(18)
    # The command delivers its request, and times out because of the gate.
    run_command("stop", "--dir", cluster.run_dir, "--timeout", 1, check=False)
    (run.directory / "open").touch()
    assert 18 < cluster.wait(exit_code=75).get_status().committed_step < 50
    assert run.start().wait_for_result() == expected
    assert "exception" not in dict(run.read_failures())
    losses = [float(line.split()[-1]) for line in expected[0].splitlines()[4::5]]
    assert len(losses) == 10 and losses[-1] < losses[0] - 1

    exports = [tmp_path / "first", tmp_path / "second"]
    for directory, source in zip(exports, (clean, run), strict=True):
        run_command("export", directory, "--weights", "model", "--dir", source.cluster.run_dir)
    first, second = ({p.name: p.read_bytes() for p in export.iterdir()} for export in exports)
    assert first == second
    assert first.keys() == {"config.json", "generation_config.json", "model.safetensors"}
    model, report = model_class.from_pretrained(exports[0], output_loading_info=True)
    assert not any(report.values())
    assert model.lm_head.weight is model.model.embed_tokens.weight
    assert_equal(model.state_dict(), stepmark.load_state(cluster.run_dir, merge=True)["model"])
    initial = model_class.from_pretrained(data / "model")
    tokenizer = pytest.importorskip("transformers").AutoTokenizer.from_pretrained(data / "model")
    tokens = torch.tensor([tokenizer.encode("The pilot sold a map. A baker found two lamps.")])
    assert model(tokens, labels=tokens).loss < initial(tokens, labels=tokens).loss - 1
    initial.load_state_dict(load_file(exports[0] / "model.safetensors"))
    assert_equal(initial.state_dict(), model.state_dict())


def test_merged_shards_equal_the_unsharded_values(cluster, tmp_path):
    from tests.cluster.pytorch.sharded_jobs import create_model

    job = f"{REPOSITORY}/tests/cluster/pytorch/sharded_jobs.py:shard_in_every_way"
    cluster.run(job, workers=4, storage_nodes=3, restart_limit=1)
    weights = [torch.ones(length, requires_grad=True) for length in range(1, 7)]
    optimizer = torch.optim.Adam(weights, lr=0.1)
    torch.cat(weights).cumsum(0).sum().backward()
    optimizer.step()
    for rank in (0, 3):
        state = stepmark.load_state(cluster.run_dir, rank, merge=True)
        assert state["rank"] == rank
        assert_equal(list(state["models"].values()), [create_model().state_dict()] * 4)
        assert_equal(state["tensors"], (torch.arange(15).reshape(3, 5), torch.tensor(7)))
        assert_equal(state["optimizer"], optimizer.state_dict())
    torch.save(state, tmp_path / "state.pt")
    assert_equal(torch.load(tmp_path / "state.pt"), state)

    export = ["export", tmp_path / "export", "--dir", cluster.run_dir, "--overwrite"]
    error = run_command(*export, "--format", "dcp", check=False).stderr
    assert b"cannot name the parameters of the optimizer at key 'optimizer'" in error
    run_command(*export, "--weights", "models/compiled")
    assert_equal(load_file(tmp_path / "export/model.safetensors"), create_model().state_dict())
    run_command(*export, "--rank", 1)
    shard = load_file(tmp_path / "export/rank-00001.safetensors")["models/sharded/0.weight/local"]
    assert_equal(shard, create_model()[0].weight[2:4])
    assert b"'models/hybrid'" in run_command(*export, "--weights", "model", check=False).stderr
