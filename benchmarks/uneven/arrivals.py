"""The seeded submissions of open traffic, and the data sets that they read."""

import math
from typing import NamedTuple

import numpy as np

ANALYST_COUNT = 300
TRIAL_FRACTION = 2 / 3
TRIAL_DATASET_COUNT = 40
MAX_TRIAL_FILE_COUNT = 100
WHOLE_DATASET_FRACTIONS = (1, 1 / 2, 1 / 4, 1 / 4, 1 / 8, 1 / 8)
ANALYSIS_WEIGHTS = {"scan": 8, "dimuon": 4, "medium": 2.5, "regions": 2, "variations": 2, "combinatorics": 1.5}
CANCELLED_FRACTION = 0.05
BURST_SIZE = 6


class Arrival(NamedTuple):
    """`seconds` counts from the start of the traffic. `kind` is "trial", "whole" or "burst"."""

    seconds: float
    kind: str
    user: str
    analysis: str
    dataset: str
    cancel_after: float = math.inf


def plan_datasets(layout, min_replica_count):
    """Return the file indexes of each data set."""
    rng = np.random.default_rng(layout.seed)
    files = [index for index in range(layout.file_count) if len(layout.plan_file(index).workers) >= min_replica_count]
    trial_sizes = np.geomspace(1, min(MAX_TRIAL_FILE_COUNT, len(files)), TRIAL_DATASET_COUNT)
    sizes = {"trial": rng.permutation(trial_sizes), "whole": np.multiply(WHOLE_DATASET_FRACTIONS, len(files))}
    return {
        f"{kind}-{index}-{min_replica_count}": sorted(rng.choice(files, math.ceil(size), replace=False).tolist())
        for kind in sizes
        for index, size in enumerate(sizes[kind])
    }


def _draw_stratified(rng, weight_by_item, count):
    """Return `count` items in random order and nearly exact proportions, so that the load varies little by seed."""
    items, bounds = list(weight_by_item), np.cumsum(list(weight_by_item.values()))
    quantiles = (rng.permutation(count) + 0.5) / count
    return [items[index] for index in np.searchsorted(bounds, quantiles * bounds[-1])]


def _compute_zipf_weights(items):
    return {item: 1 / rank for rank, item in enumerate(items, start=1)}


def plan_arrivals(seed, dataset_names, rate, seconds, analyst_count=ANALYST_COUNT):
    rng = np.random.default_rng([seed, 1])
    user_weights = _compute_zipf_weights(f"analyst{index}" for index in range(analyst_count))
    arrivals = []
    for kind, fraction in (("trial", TRIAL_FRACTION), ("whole", 1 - TRIAL_FRACTION)):
        count = round(rate * seconds * fraction)
        dataset_weights = _compute_zipf_weights(name for name in dataset_names if name.startswith(kind))
        query_weights = {
            (analysis, dataset): analysis_weight * dataset_weight
            for analysis, analysis_weight in ANALYSIS_WEIGHTS.items()
            for dataset, dataset_weight in dataset_weights.items()
        }
        users, queries = _draw_stratified(rng, user_weights, count), _draw_stratified(rng, query_weights, count)
        for user, query in zip(users, queries, strict=True):
            cancel_after = rng.uniform(0.2, 3) if rng.random() < CANCELLED_FRACTION else math.inf
            arrivals.append(Arrival(rng.uniform(0, seconds), kind, user, *query, cancel_after))
    burst_dataset = list(dataset_weights)[2]
    arrivals += [Arrival(seconds / 3, "burst", "burst_user", "combinatorics", burst_dataset)] * BURST_SIZE
    return sorted(arrivals)
