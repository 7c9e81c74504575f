PYTHON ?= python3
BIN := .venv/bin
LOWER := .venv/lower-bounds

.PHONY: install demo test test-lower-bounds lint mutate

install: .venv/installed

.venv/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --constraint constraints.txt --editable '.[dev]'
	touch $@

demo: install
	$(BIN)/parallax demo

test: install
	$(BIN)/pytest --quiet --numprocesses auto --maxprocesses 16 --dist worksteal

# Pins each dependency at the lower bound in pyproject.toml. torch stays at constraints.txt.
$(LOWER)/installed: pyproject.toml constraints.txt
	$(PYTHON) -m venv --clear $(LOWER)
	sed -nE '/"torch>/d; s/^ +"([a-z0-9-]+)(\[.*\])?>=(.*)",$$/\1==\3/p' pyproject.toml >$(LOWER)/pins.txt
	$(LOWER)/bin/pip install --quiet --constraint constraints.txt --constraint $(LOWER)/pins.txt \
		--editable '.[nf4]' hypothesis openai pytest pytest-timeout pytest-xdist
	touch $@

test-lower-bounds: $(LOWER)/installed
	$(LOWER)/bin/pytest --quiet --numprocesses auto --maxprocesses 16 --dist worksteal \
		tests/adapter tests/cli tests/config tests/inference/test_generation.py tests/model \
		tests/inference/test_grammar.py tests/serving/test_gguf.py \
		tests/notes tests/admin/test_consortium_commands.py tests/cluster/test_private_walk.py \
		tests/overlay/test_dialing.py tests/training/test_sensitivity.py \
		tests/training/test_clipping.py \
		tests/serving/test_access.py tests/serving/test_completions.py

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

# Takes several CPU hours, nearly all for the engine. mutate.py extends this version's operators.
mutate: install
	$(BIN)/pip install --quiet 'mutmut==3.10.*'
	$(BIN)/python -m benchmarks.faults.mutate protocol
	$(BIN)/python -m benchmarks.faults.mutate engine
