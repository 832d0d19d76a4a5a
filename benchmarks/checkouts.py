"""Runs the nodes and the ingress of another checkout, so that one load generator serves two commits."""

import math
import os
from dataclasses import replace
from pathlib import Path

import jinja2

from cuesta.cluster import local
from cuesta.cluster.services.ingress import Ingress
from cuesta.cluster.services.load_balancer import LoadBalancer, Upstreams
from cuesta.deploy import configuration

_CPUS_PER_NGINX_WORKER = 6


def use_checkout(root: Path, variables=()):
    """Make every later LocalCluster run `root`, which has its own .venv, with `variables`."""
    python = str(root.resolve() / ".venv/bin/python")
    create_cluster = local.LocalCluster.__init__
    templates = configuration._templates

    def create_other_cluster(cluster, config):
        environment = {**config.environment, **dict(each.split("=", 1) for each in variables)}
        command = python, *config.backend_command[1:]
        create_cluster(cluster, replace(config, environment=environment, backend_command=command))

    class OtherIngress(Ingress):
        async def prepare_command(self):
            command = await super().prepare_command()
            return replace(command, arguments=[python, *command.arguments[1:]])

    def create_nginx_ingress(context, node_addresses, environment, worker_count):
        """Release 0.2.0 runs nginx on the network server's host."""
        worker_count = math.ceil(len(os.sched_getaffinity(0)) / _CPUS_PER_NGINX_WORKER)
        templates.globals.update(worker_count=worker_count, load_balancer_count=1)
        return LoadBalancer("ingress", context, Upstreams(list(node_addresses), ingress_address=""))

    local.LocalCluster.__init__ = create_other_cluster
    local.Ingress = OtherIngress if any(root.glob("src/**/ingress/router.py")) else create_nginx_ingress
    template = next((root / "src").rglob("nginx.conf.j2")).read_text()
    templates.loader = jinja2.ChoiceLoader([jinja2.DictLoader({"nginx.conf.j2": template}), templates.loader])
