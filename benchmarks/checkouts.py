"""Runs the nodes and the load balancer of another checkout, so that one load generator serves two commits."""

from dataclasses import replace
from pathlib import Path

import jinja2

from cuesta.cluster.local import LocalCluster
from cuesta.deploy import configuration

_SHARED_CLOCK_MODULE = "cuesta.cli.simulation.node"


def use_checkout(root: Path, variables=()):
    """Make every later LocalCluster run `root`, which has its own .venv, with `variables`."""
    root = root.resolve()
    # Release 0.1.0 has no such module, and takes its time from the webhooks.
    has_shared_clock = (root / "src" / f"{_SHARED_CLOCK_MODULE.replace('.', '/')}.py").exists()
    create_cluster = LocalCluster.__init__

    def create_other_cluster(cluster, config):
        arguments = config.backend_command[1:] if has_shared_clock else ("-P", "-m", "cuesta", "serve")
        environment = {**config.environment, **dict(each.split("=", 1) for each in variables)}
        create_cluster(
            cluster,
            replace(
                config, environment=environment, backend_command=(str(root / ".venv/bin/python"), *arguments)
            ),
        )

    LocalCluster.__init__ = create_other_cluster
    template = next((root / "src").rglob("nginx.conf.j2")).read_text()
    templates = configuration._templates
    templates.loader = jinja2.ChoiceLoader([jinja2.DictLoader({"nginx.conf.j2": template}), templates.loader])
