PYTHON ?= python3
BIN := .venv/bin
INSTALL := $(BIN)/uv pip install --quiet --compile-bytecode --python $(BIN)/python --constraints constraints.txt
# The cluster tests mostly wait, so a small machine also runs four at a time.
TEST_PROCESS_COUNT ?= $(shell $(PYTHON) -c "import os; print(min(max(os.cpu_count(), 4), 8))")

.PHONY: install demo lint test lock schema

install: .venv/dev-installed

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --disable-pip-version-check --constraint constraints.txt uv
	$(INSTALL) --editable .
	touch $@

.venv/dev-installed: .venv/installed
	$(INSTALL) --group dev
	touch $@

demo: .venv/installed
	$(BIN)/cuesta demo

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

# The reproductions wait for most of their time, so twice as many run at once.
test: lint
	$(BIN)/pytest --numprocesses $(TEST_PROCESS_COUNT) --dist loadfile --no-loadscope-reorder --ignore tests/reproductions
	$(BIN)/pytest --numprocesses $$((2 * $(TEST_PROCESS_COUNT))) --dist worksteal tests/reproductions

# Run after adding a migration.
schema: install
	UPDATE_SCHEMA=1 $(BIN)/pytest --quiet tests/storage/test_schema_file.py

# Run after changing the dependencies in pyproject.toml. LOCK_FLAGS=--upgrade also raises the pinned versions.
lock:
	$(BIN)/uv pip compile --quiet --universal --python-version 3.11 --no-annotate $(LOCK_FLAGS) \
		--custom-compile-command "make lock" --group dev --output-file constraints.txt pyproject.toml
