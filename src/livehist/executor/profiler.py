"""Samples the stack of an executor's main thread while it executes a run. See journal/query-profiles.md."""

import _thread
import gc
import linecache
import os
import signal
import sys
import time
from collections import deque
from types import CodeType, FrameType
from typing import NamedTuple

from livehist.executor.splitting import call_unmonitored
from livehist.model.failures import INTERNAL_PATH_PREFIXES, is_analysis_file
from livehist.model.profiles import MAX_LABEL_LENGTH, Profile

MIN_INTERVAL_SECONDS = 0.025  # A sample costs 0.3 ms on a virtual machine, mostly in context switches.
MAX_INTERVAL_SECONDS = 0.1
SAMPLES_PER_LIFETIME = 100  # The interval grows to this fraction of the time that the executor has been sampled.
OVERHEAD_LABEL = "(livehist: loading the analysis, opening files and adding outputs)"

_GOLDEN_RATIO = (5**0.5 - 1) / 2  # Its multiples vary the intervals, so that they do not follow the chunks' period.
# The functions of livehist that read branches, and the variable of each that has a branch or a list of them.
_BRANCH_VARIABLE_BY_FUNCTION = {
    "ChunkColumns._decode_branches": "current_branches",
    "ChunkColumns._read_structured": "branch",
}


class _Sample(NamedTuple):
    seconds: float
    frames: list[tuple[CodeType, int]]  # With their line numbers, innermost first.
    branch_names: list[str]


def _select_frames(frames: list[tuple[CodeType, int]]) -> list[tuple[CodeType, int]]:
    """Return the frames of the user's code or, if an installed package has the analysis, those of all packages."""
    own_frames = [item for item in frames if is_analysis_file(item[0].co_filename)]
    if own_frames or not any(code is call_unmonitored.__code__ for code, _ in frames):
        return own_frames
    return [item for item in frames if not item[0].co_filename.startswith(INTERNAL_PATH_PREFIXES)]


def _get_frame(thread_id: int) -> FrameType | None:
    """Before Python 3.11.9, a garbage collection inside `_current_frames` can deadlock."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        return sys._current_frames().get(thread_id)
    finally:
        if was_enabled:
            gc.enable()


def _take_sample(thread_id: int, seconds: float) -> _Sample:
    sample, frame = _Sample(seconds, [], []), _get_frame(thread_id)
    while frame is not None:
        sample.frames.append((frame.f_code, frame.f_lineno or 0))
        if (variable := _BRANCH_VARIABLE_BY_FUNCTION.get(frame.f_code.co_qualname)) and not sample.branch_names:
            branches = frame.f_locals.get(variable, [])
            sample.branch_names.extend(item.name for item in (branches if isinstance(branches, list) else [branches]))
        frame = frame.f_back
    return sample


def _shorten_label(label: str) -> str:
    return label.encode(errors="backslashreplace").decode()[:MAX_LABEL_LENGTH]


class Profiler:
    """`threading` does not list its thread, which waits for a lock between runs."""

    def __init__(self, files_directory: str) -> None:
        self._files_prefix = os.path.join(files_directory, "")
        self._samples: deque[_Sample] = deque()
        self._idle_lock = _thread.allocate_lock()  # Held between runs.
        self._idle_lock.acquire()
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # They are meant for the analysis.
        _thread.start_new_thread(self._sample_runs, (_thread.get_ident(),))
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def start_run(self) -> None:
        self._idle_lock.release()

    def finish_run(self) -> Profile | None:
        self._idle_lock.acquire()
        profile = Profile()
        while self._samples:
            profile.add(self._attribute_sample(self._samples.popleft()))
        return profile if profile.seconds else None

    def _sample_runs(self, thread_id: int) -> None:
        total_seconds = phase = 0.0
        while True:
            with self._idle_lock:
                started_at, cpu_start = time.monotonic(), time.process_time()
            phase = (phase + _GOLDEN_RATIO) % 1
            interval = min(MAX_INTERVAL_SECONDS, max(MIN_INTERVAL_SECONDS, total_seconds / SAMPLES_PER_LIFETIME))
            time.sleep(delay := interval * (0.5 + phase))
            # A call that holds the GIL delays the sample, and gets that time. A suspension does not.
            seconds = max(delay, min(time.monotonic() - started_at, time.process_time() - cpu_start))
            if not self._idle_lock.locked():
                self._samples.append(_take_sample(thread_id, seconds))
                total_seconds += seconds

    def _attribute_sample(self, sample: _Sample) -> Profile:
        profile, seconds = Profile(sample.seconds), sample.seconds
        if frames := _select_frames(sample.frames):
            code, line_number = frames[0]
            text = linecache.getline(code.co_filename, line_number).strip()
            profile.lines[_shorten_label(f"{self._get_path(code)}:{line_number}  {text}")] = seconds
        labels = [f"{code.co_qualname} ({self._get_path(code)}:{code.co_firstlineno})" for code, _ in frames]
        profile.functions = dict.fromkeys(map(_shorten_label, labels[:20] or [OVERHEAD_LABEL]), seconds)
        names = sample.branch_names[:100]
        profile.branches = {_shorten_label(name): seconds / len(names) for name in names}
        return profile

    def _get_path(self, code: CodeType) -> str:
        return code.co_filename.removeprefix(self._files_prefix).rpartition("-packages/")[2]
