import numpy as np
import uproot

EVENT_COUNT = 1000


def write_events(path, seed, event_count=EVENT_COUNT):
    path.parent.mkdir(exist_ok=True)
    generator = np.random.default_rng(seed)
    columns = {"x": generator.normal(size=event_count), "weight": generator.lognormal(0, 5, event_count)}
    columns["seed"] = np.full(event_count, seed)
    with uproot.recreate(path) as file:
        file.mktree("Events", {name: values.dtype for name, values in columns.items()}).extend(columns)
