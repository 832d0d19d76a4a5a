"""Injects one random fault after another into the deployment's own processes and links."""

import time

from cuesta.cluster.faults import Fault, apply_fault
from tests.promise_check.recorder.deployment import write_clock_offset
from tests.promise_check.recorder.networks import replace_token
from tests.promise_check.recorder.probes import crash_before_application, fail_network
from tests.reproductions.support.responses import send_request

CLOCK_PROPAGATION_S = 3  # libfaketime caches the offset for up to 2 s.
RELEASE_TIMEOUT_S = 15


def inject_faults(run, fault_kinds):
    generator = run.create_generator("faults")
    remaining_kinds = []  # No kind is repeated before all have been injected.
    while fault_kinds and not run.is_settling.wait(generator.uniform(3, 9)):
        remaining_kinds = remaining_kinds or generator.sample(fault_kinds, len(fault_kinds))
        kind, duration_s = remaining_kinds.pop(), generator.choice((2.2, 3, 6, 12, 25))
        function, arguments = draw_fault(generator, kind, duration_s)
        run.write_record("fault", None, name=function.__name__, arguments=arguments)
        function(run, *arguments)
        run.write_record("fault_end", None)


def draw_fault(generator, kind, duration_s):
    action, node_index = generator.choice(("kill", "pause", "partition")), generator.randrange(3)
    database = generator.choice(("database_primary", "database_primary", "database_replica"))
    return {
        "backend": (fail_service, [action, "backend", node_index, duration_s]),
        "database": (fail_service, [action, database, None, duration_s]),
        "machine": (fail_service, [action, "machine", None, duration_s]),
        "overlap": (fail_node_and_primary, [action, node_index, duration_s]),
        "restart": (restart_nodes, []),
        "ingress": (fail_ingress, [action, duration_s]),
        "link": (cut_link, [generator.choice(("database", "inbound", "network_server")), duration_s]),
        "release": (kill_nodes_during_release, [duration_s / 100]),
        "pending_release": (kill_nodes_before_application, [duration_s]),
        "network": (fail_network, [generator.randrange(2), duration_s]),
        "token": (replace_token, []),
        "clock": (step_clock, [generator.choice((-86400, -30, 30, 86400)), duration_s]),
    }[kind]


def fail_service(run, action, target, index, duration_s):
    portal, cluster = run.deployment.portal, run.deployment.local_cluster
    sent_at = time.time()
    fault = portal.call(cluster.inject_fault, action, target, index)
    run.write_record("service_fault", None, sent_at=sent_at, action=action, target=target)
    time.sleep(duration_s)
    portal.call(cluster.recover_fault, fault)


def fail_node_and_primary(run, action, node_index, duration_s):
    thread = run.start_thread(fail_service, run, "kill", "backend", node_index, duration_s, delay_s=1)
    fail_service(run, action, "database_primary", None, duration_s)
    thread.join()


def kill_nodes_during_release(run, delay_s):
    """Kill the three machines' nodes `delay_s` after the staff have sent a release."""
    run.is_release_starting.wait(RELEASE_TIMEOUT_S)
    time.sleep(delay_s)
    for thread in [run.start_thread(fail_service, run, "kill", "backend", index, 2) for index in range(3)]:
        thread.join()


def kill_nodes_before_application(run, duration_s):
    """The fourth node loses its database meanwhile, so no node that has seen the release can apply it."""

    def fail_nodes(unlock_ranch):
        threads = [run.start_thread(fail_service, run, "kill", "backend", index, 3) for index in range(3)]
        threads.append(run.start_thread(cut_link, run, "database", max(3, duration_s)))
        time.sleep(2)
        unlock_ranch()
        for thread in threads:
            thread.join()

    crash_before_application(run, fail_nodes)


def fail_ingress(run, action, duration_s):
    portal, cluster = run.deployment.portal, run.deployment.local_cluster
    fault = Fault(action, "machine", cluster.config.machine_count, tuple(cluster.ingresses))
    portal.call(apply_fault, fault, cluster.context.network)
    time.sleep(duration_s)
    portal.call(cluster.recover_fault, fault)


def restart_nodes(run):
    run.deployment.portal.call(run.deployment.local_cluster.restart_nodes)


def cut_link(run, link_name, duration_s):
    node = run.deployment.proxied_node
    proxies = {
        "database": node.proxies,
        "inbound": [node.port_proxy],
        "network_server": [run.deployment.network_server_proxy],
    }[link_name]
    for proxy in proxies:
        proxy.is_connected.clear()
    time.sleep(duration_s)
    for proxy in proxies:
        proxy.is_connected.set()


def step_clock(run, offset_s, duration_s):
    deployment = run.deployment
    write_clock_offset(deployment.clock_path, offset_s)
    time.sleep(CLOCK_PROPAGATION_S)
    url, token = deployment.proxied_node.url, deployment.cluster.admin_token
    run.write_record("skewed_read", None, status=send_request(url, token, "GET", "/v1/ranches")[0])
    time.sleep(duration_s)
    write_clock_offset(deployment.clock_path, 0)
