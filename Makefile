PYTHON ?= python3
CONDA ?= micromamba
CONDA_PYTHON_VERSION ?= 3.14
VENV := .venv
INSTALLED := $(VENV)/.installed
UV := $(VENV)/bin/uv
LOCK := requirements.lock
# The supported minor releases of awkward and coffea, as AWKWARD-COFFEA, and the tests of code that uses their internals.
RELEASES := 2.14-2026.5 2.15-2026.7 2.16-2026.9
RELEASE_TESTS := -k 'awkward or coffea or nanoevents or lazy_events or event_reader or compiled_reading or adl_examples'

.PHONY: demo test test-known-issues lint install lock demo-conda demo-lowest test-lowest test-releases test-root

demo: $(INSTALLED)
	$(VENV)/bin/livehist demo

test: $(INSTALLED)
	$(VENV)/bin/pytest -n auto --dist loadscope --no-loadscope-reorder $(PYTEST_ARGS)

# These scripts start clusters of their own, and have time limits, so they do not run beside the other tests.
test-known-issues: $(INSTALLED)
	$(VENV)/bin/pytest -n auto -rs tests/known_issues $(PYTEST_ARGS)

lint: $(INSTALLED)
	$(VENV)/bin/ruff check .
	$(VENV)/bin/ruff format --check .
	$(VENV)/bin/mypy

install: $(INSTALLED)

# Keeps the locked versions that pyproject.toml still allows. `make lock LOCK_ARGS=--upgrade` takes the newest.
lock: $(UV)
	$(UV) pip compile --quiet --universal --python-version 3.11 --no-header --no-annotate --extra dev \
		pyproject.toml -o $(LOCK) $(LOCK_ARGS)

demo-conda: $(INSTALLED)
	rm -rf build/conda
	$(CONDA) create --quiet --yes --prefix ./build/conda --channel conda-forge python=$(CONDA_PYTHON_VERSION)
	$(call run_demo,build/conda,--constraints $(LOCK))

# ROOT has its own Python, and needs its compiler on PATH.
ROOT_PREFIX ?= $(CURDIR)/build/root
test-root: $(INSTALLED)
	[ -d $(ROOT_PREFIX) ] || $(CONDA) create --quiet --yes --prefix $(ROOT_PREFIX) --channel conda-forge root_base=6.40
	$(UV) venv --quiet --clear --system-site-packages --python $(ROOT_PREFIX)/bin/python build/pyroot
	$(UV) pip install --quiet --python build/pyroot --constraints $(LOCK) --editable . pytest-xdist pytest-timeout pytest-asyncio
	PATH="$$PATH:$(ROOT_PREFIX)/bin" build/pyroot/bin/pytest tests/cluster/test_pyroot.py $(PYTEST_ARGS)

demo-lowest: $(INSTALLED)
	$(UV) venv --quiet --clear --python $(VENV)/bin/python build/lowest
	$(call run_demo,build/lowest,--resolution lowest-direct)

# Run this after changing a lower bound. The test tools, which have none, get their newest versions.
test-lowest: demo-lowest
	$(UV) pip install --quiet --python build/lowest --resolution lowest-direct --editable '.[coffea,parquet,xrootd]'
	$(UV) pip install --quiet --python build/lowest --editable '.[dev]'
	build/lowest/bin/pytest -n auto --dist loadscope --no-loadscope-reorder $(PYTEST_ARGS)

test-releases: $(RELEASES:%=test-release-%)

test-release-%: $(INSTALLED)
	$(UV) venv --quiet --clear --python $(VENV)/bin/python build/$*
	$(UV) pip install --quiet --compile-bytecode --python build/$* --editable '.[dev]' \
		'awkward==$(word 1,$(subst -, ,$*)).*' 'coffea==$(word 2,$(subst -, ,$*)).*'
	build/$*/bin/pytest -n auto --dist loadscope --no-loadscope-reorder $(RELEASE_TESTS) $(PYTEST_ARGS)

# Installs the package, without extras, into the environment $(1) with the options $(2), and runs the demo.
define run_demo
	$(UV) pip install --quiet --compile-bytecode --python $(1)/bin/python --reinstall-package livehist $(2) .
	$(1)/bin/livehist --help >/dev/null
	timeout 300 $(1)/bin/livehist demo --duration 0 </dev/null
endef

$(UV):
	$(PYTHON) -m venv $(VENV)
	$(VENV)/bin/python -m pip install --quiet --constraint $(LOCK) uv

$(INSTALLED): pyproject.toml $(LOCK) | $(UV)
	$(UV) pip install --quiet --compile-bytecode --python $(VENV)/bin/python --constraints $(LOCK) --editable '.[dev]'
	touch $@
