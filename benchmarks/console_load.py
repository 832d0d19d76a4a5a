"""Time until each page of the console is usable, on a ranch of 5,000 collars in a fleet of 60,000.

"Cold" opens the page with an empty browser cache, and "warm" with a filled one. "Tap" reaches it from the
start page.

Run from the repository root, with chromium on PATH: python -m benchmarks.console_load [HISTORY_DAYS]
"""

import asyncio
import statistics
import sys
import tempfile
from pathlib import Path

from benchmarks.console_fleet import COLLARS, create_fleet
from benchmarks.edit_api import RANCH_ID
from cuesta.cluster.local import ClusterConfig
from tests.support.browser import DESKTOP, PHONE, launch_browser, open_page
from tests.support.cluster import run_cluster_in_thread

RUN_COUNT = 3
RANCH_ROUTES = [
    "herds",
    *(f"{name}/{COLLARS[0].herd_id}" for name in ("herd", "plan", "history")),
    "animals",
    f"animal/{COLLARS[0].dev_eui}",
    f"animal-history/{COLLARS[0].animal_id}",
    "release",
    "notifications",
    "people",
]
COOPERATIVE_ROUTES = ["dawn", "gateways", "forecast"]
MOBILE_NETWORK = {
    "offline": False,
    "latency": 50,
    "downloadThroughput": 10e6 / 8,
    "uploadThroughput": 2e6 / 8,
}
MOBILE_CPU_SLOWDOWN = 4
# A view and the map are rendered in one task. The timer runs after the frame that shows them is painted.
WAIT_UNTIL_USABLE = """(hash) => new Promise((resolve) => {
    const startedAt = hash ? performance.now() : 0;
    const checkFrame = () => requestAnimationFrame(() => {
        if (!document.querySelector(".page[data-layout]:not(:has(.loading))")) return checkFrame();
        setTimeout(() => resolve(performance.now() - startedAt));
    });
    if (!hash) return checkFrame();
    addEventListener("hashchange", checkFrame, { once: true });
    location.hash = hash;
})"""


def measure_route(browser, url, token, prefix, route, is_mobile):
    """Return the cold, warm and tap times, in milliseconds."""
    with open_page(browser, PHONE if is_mobile else DESKTOP) as page:
        page.add_init_script(f"localStorage.setItem('cuesta.token', '{token}')")
        if is_mobile:
            session = page.context.new_cdp_session(page)
            session.send("Network.enable")
            session.send("Network.emulateNetworkConditions", MOBILE_NETWORK)
            session.send("Emulation.setCPUThrottlingRate", {"rate": MOBILE_CPU_SLOWDOWN})
        page.goto(f"{url}/console/{prefix}{route}", wait_until="commit")
        cold_ms, _, tap_ms = (
            page.evaluate(WAIT_UNTIL_USABLE, each) for each in (None, prefix, prefix + route)
        )
        assert page.locator(".banner:visible, .panel .notice.bad").all_inner_texts() == []
        page.reload(wait_until="commit")
        return cold_ms, page.evaluate(WAIT_UNTIL_USABLE), tap_ms


def measure_routes(cluster, ranch_token):
    cases = [(ranch_token, f"#/ranches/{RANCH_ID}/", route) for route in RANCH_ROUTES]
    cases += [(cluster.secrets.admin_token, "#/", route) for route in COOPERATIVE_ROUTES]
    print("Median (maximum) in ms: desktop cold, warm, tap; phone cold, warm, tap")
    with launch_browser() as browser:
        for case in cases:
            cells = []
            for is_mobile in (False, True):
                runs = [measure_route(browser, cluster.url, *case, is_mobile) for _ in range(RUN_COUNT)]
                cells += [
                    f"{statistics.median(each):5.0f} ({max(each):4.0f})" for each in zip(*runs, strict=True)
                ]
            print(f"{case[-1].partition('/')[0]:<15}", *cells, flush=True)


def main(history_day_count):
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster_in_thread(ClusterConfig(Path(directory), database_node_count=1)) as cluster,
    ):
        measure_routes(cluster, asyncio.run(create_fleet(cluster, history_day_count)))


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 365)
