"""Every source of random numbers is reproducible, and differs between chunks and from the other sources."""

import subprocess
import sys
import textwrap

import pytest

from tests.unit.execution_fixtures import create_project  # noqa: F401

RANDOM_ANALYSIS = """
    import random
    import livehist, numba
    import numpy as np

    generator, sequence = np.random.default_rng(1), np.random.SeedSequence(2)
    legacy_generator, python_generator = np.random.RandomState(3), random.Random(4)
    pcg_legacy_generator = np.random.RandomState(np.random.PCG64(5))
    legacy_generator.normal(), pcg_legacy_generator.normal(), python_generator.gauss()  # Each caches a variate.

    @numba.njit
    def draw_with_numba():
        return np.random.random(), random.random(), np.random.normal(), random.gauss(0.0, 1.0)

    @livehist.jit
    def draw_with_jit(generator):
        return np.random.random(), random.random(), generator.random()

    def process(events):
        values = [np.random.random(), random.random(), np.random.normal(), random.gauss()]
        values += [*draw_with_numba(), *draw_with_jit(generator)]
        values += [legacy_generator.normal(), pcg_legacy_generator.normal(), python_generator.gauss()]
        generators = [*generator.spawn(2), generator.spawn(1)[0].spawn(1)[0]]
        generators += map(np.random.default_rng, [*sequence.spawn(2), generator.bit_generator.jumped()])
        for _ in range(2):
            generators += [np.random.default_rng(), np.random.RandomState(), random.Random()]
            generators += map(np.random.default_rng, [np.random.Philox(), np.random.SeedSequence()])
        np.random.seed()
        random.seed()
        values += [item.random() for item in (*generators, np.random, random)]
        np.random.set_bit_generator(np.random.PCG64(1))
        return values
"""


@pytest.mark.parametrize("load", ["load_cell", "load_module"])
def test_every_source_is_reproducible_and_distinct(project, load):
    analysis = getattr(project, load)(RANDOM_ANALYSIS)
    values = project.compute_outputs(analysis)
    assert len(set(values)) == len(values) == 3 * 32
    assert project.compute_outputs(analysis) == values


def run_script(source):
    """Seeding replaces the entropy source of its process, so it must not run in that of pytest."""
    imports = "import numpy as np\nfrom livehist.analysis_state.global_generators import *\ninstall_entropy_source()\n"
    return subprocess.check_output([sys.executable, "-c", imports + textwrap.dedent(source)], text=True).splitlines()


def test_one_time_initialization_shifts_no_seed_and_temporary_names_stay_unique():
    lines = run_script("""
        import functools, random, tempfile

        @functools.cache
        def initialize_library():
            return np.random.default_rng(), random.Random()

        for _ in range(2):
            seed_global_generators(bytes(16))
            initialize_library()
            print(next(tempfile._RandomNameSequence()))
            print(np.random.default_rng().random(), random.Random().random())
    """)
    assert lines[0] != lines[2]
    assert lines[1] == lines[3]


def test_numpy_stream_equals_that_of_its_own_seed_function(project):
    analysis = project.load_cell("""
        import numpy as np
        from livehist.analysis_state.global_generators import seed_global_generators

        def process(events):
            seed = np.random.bytes(12) + bytes(4)
            np.random.normal()  # It caches a variate.
            seed_global_generators(seed)
            actual = np.random.normal(size=1000)
            np.random.seed(np.frombuffer(seed, np.uint32))
            return int((actual == np.random.normal(size=1000)).all())
    """)
    assert project.compute_outputs(analysis) == 3
