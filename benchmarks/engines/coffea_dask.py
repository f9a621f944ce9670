"""coffea's Runner on Dask, tuned: the flat schema, a branch filter, memory-mapped files and uncompressed results."""

import logging
from pathlib import Path

import dask
import distributed
import uproot
from coffea.nanoevents import BaseSchema
from coffea.processor import DaskExecutor, Runner

from benchmarks.engines.queries import BRANCHES, COFFEA_FAN_INS, get_analysis, list_chunk_sizes, tune_garbage_collector

_DASK_CONFIG = {
    "distributed.worker.profile.enabled": False,
    "distributed.nanny.pre-spawn-environ.MALLOC_TRIM_THRESHOLD_": 4_000_000_000,
}


def _tune_worker():
    """Unpickling this function imports coffea, whose objects are then frozen too."""
    tune_garbage_collector()


class Engine:
    def __init__(self, task, stack):
        stack.enter_context(dask.config.set(_DASK_CONFIG))
        cluster = distributed.LocalCluster(
            n_workers=len(task.cores),
            threads_per_worker=1,
            memory_limit=0,
            host="127.0.0.1",
            dashboard_address="127.0.0.1:0",
            scheduler_kwargs={"dashboard": False},
            silence_logs=logging.CRITICAL,
            local_directory=task.directory,
        )
        self._client = stack.enter_context(distributed.Client(stack.enter_context(cluster)))
        self._client.run(_tune_worker)
        self._fileset = {"data": [str(Path(task.root, name)) for name in task.file_names]}
        fan_ins = COFFEA_FAN_INS if "typical" in task.queries else COFFEA_FAN_INS[-1:]
        self.settings = [(size, fan_in) for size in list_chunk_sizes(task) for fan_in in fan_ins]

    def run_query(self, query, setting):
        chunk_size, fan_in = setting
        executor = DaskExecutor(client=self._client, status=False, compression=None, treereduction=fan_in)
        return Runner(executor, schema=BaseSchema, chunksize=chunk_size)(  # Runners share a cache of entry counts.
            self._fileset,
            get_analysis(query),
            treename="Events",
            uproot_options={"handler": uproot.MemmapSource},
            iteritems_options={"filter_name": f"/^({'|'.join(BRANCHES[query])})$/"},
        )
