"""A `jitclass` that the pickled analysis refers to."""

import subprocess
import sys

import pytest

from tests.unit.execution_fixtures import create_project  # noqa: F401

CLASSES = """
import numba
from numba.experimental import jitclass
SCALE = 2

@jitclass
class Vector:
    x: float
    def __init__(self, x): self.x = x
    def scale(self): return Vector(self.x * SCALE)
    @property
    def square(self): return self.x ** 2
    @staticmethod
    def get_size(): return 1

@jitclass([("vector", Vector.class_type.instance_type), ("__count", numba.int64)])
class Particle:
    def __init__(self, vector): self.vector, self.__count = vector, 3
    def get_sum(self): return self.vector.x * self.__count
"""
ANALYSIS = """
compute_square = numba.njit(lambda x: Vector(x).scale().square)
def process(events):
    return [compute_square(3.0), Particle(Vector(2.0).scale()).get_sum(), Vector.get_size()]
"""


def test_analysis_can_use_a_jitclass_that_is_shipped_by_value(project):
    assert project.compute_outputs(project.load_cell(CLASSES + ANALYSIS)) == [36, 12, 1] * 3


@pytest.mark.parametrize("scale", [2, 1])
def test_jitclass_that_a_cell_imports_is_that_of_its_module(project, scale):
    project.load_module(f"{CLASSES}\ndef process(value): return isinstance(value, Vector)").__globals__["SCALE"] = scale
    source = "from analysis import Vector, process as is_vector\n"
    source += "def process(events): return [is_vector(Vector(1.0)), Vector(1.0).scale().x]"
    assert project.compute_outputs(project.load_cell(source)) == [True, scale] * 3


def test_instance_of_a_module_may_have_unassigned_fields_and_cycles(project):
    project.write_file(
        "tables.py",
        """
        import numba
        from numba import types
        node_type = numba.deferred_type()
        @numba.experimental.jitclass([(name, numba.optional(node_type)) for name in ("left", "right")])
        class Node:
            def __init__(self): self.left = self.right = None
        node_type.define(Node.class_type.instance_type)
        @numba.experimental.jitclass
        class Table:
            is_used: bool
            node: Node
            label: str
            pair: types.Tuple([numba.int8, types.string])
            cut: numba.int16
            runs: types.ListType(numba.int64)
            other_node: Node
            name: str
            def __init__(self, node): self.node, self.cut, self.name = node, 1, "a"
        TABLE = Table(Node())
        TABLE.node.left = TABLE.node.right = TABLE.node
        """,
    )
    script = """
import livehist, tables
for name, value in [("cut", 1), ("name", "b"), ("name", "a"), ("cut", 0), ("cut", 1), ("label", "")]:
    setattr(tables.TABLE, name, value)
    try: print(livehist.run_local(lambda _: tables.TABLE.cut, "events.root").outputs)
    except livehist.InvalidRequestError as error: print(str(error).split()[1])
"""
    output = subprocess.check_output([sys.executable, "-c", script], text=True, timeout=600)
    assert output.split() == ["1", "differs"] * 3


def test_overloads_that_a_cell_registers_are_shipped(project):
    analysis = project.load_cell("""
        import numba
        from numba.extending import overload, register_jitable
        @register_jitable
        def square_value(value): return value * value
        def get_offset(): raise NotImplementedError
        overload(get_offset)(lambda: lambda: 1)
        compute_sum = numba.njit(lambda value: square_value(value) + get_offset())
        def process(events): return compute_sum(3)
    """)
    assert project.compute_outputs(analysis) == 30
