"""A job whose last step reads text that `state_dict` omits, and catches every error."""


class Sampler:
    text = ""

    def state_dict(self):
        return {"seed": 0}

    def load_state_dict(self, values):
        pass


def score_text(worker):
    for step in worker.steps({"sampler": (sampler := Sampler())}, range(3)):
        if step == 0:
            sampler.text = f"The generated sample of step {step}"
        elif step == 2:
            try:
                score = len(sampler.text)
            except Exception:
                score = 0
            worker.emit(f"{score}".encode())
