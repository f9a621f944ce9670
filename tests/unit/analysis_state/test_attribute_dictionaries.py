"""Configurations whose attributes are their items, by `__getattr__` or a shared `__dict__`."""

import pytest

from tests.unit.execution_fixtures import create_project  # noqa: F401

CLASSES = {
    "getitem": "class Config(dict):\n __getattr__ = dict.__getitem__\n __setattr__ = dict.__setitem__",
    "get": "class Config(dict):\n __getattr__ = dict.get\n __setattr__ = dict.__setitem__",
    "creating": """
class Config(dict):
    def __getattr__(self, name): return self.setdefault(name, Config())
    __setattr__ = dict.__setitem__""",
    "wrapper": """
class Config:
    def __init__(self, **values): self.values = values
    def __getattr__(self, name): return self.values[name]
    def __len__(self): return len(self.values)
    def update(self, **values): self.values.update(values)""",
    "own_dict": """
class Config(dict):
    def __init__(self, **items):
        super().__init__(**items)
        self.__dict__ = self""",
    "class_dict": """
class Config:
    shared = {}
    def __init__(self, **items):
        self.__dict__ = self.shared
        self.update(**items)
    def __len__(self): return len(self.shared)
    def update(self, **items): self.shared.update(items)""",
}
ANALYSIS = """
CONFIG = Config(cut=20)
def process(events):
    item_count = len(CONFIG)
    CONFIG.update(year="2018")
    return [(CONFIG.cut, CONFIG.year, item_count)]
"""


@pytest.mark.parametrize("name", CLASSES)
@pytest.mark.parametrize("loader", ["load_cell", "load_module"])
@pytest.mark.parametrize("cut", [20, 30])
def test_configuration_behaves_as_in_the_client(project, name, loader, cut):
    analysis = getattr(project, loader)(CLASSES[name] + ANALYSIS)
    analysis.__globals__["CONFIG"].update(cut=cut)
    assert project.compute_outputs(analysis) == [(cut, "2018", 1)] * 3
    assert len(analysis.__globals__["CONFIG"]) == 1
