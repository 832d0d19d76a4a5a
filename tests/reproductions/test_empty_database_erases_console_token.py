"""backups.md#tokens: after a restore the console keeps a suspended token, and works again once it is
reinstated.

Steps: a farmer has accepted her invitation in the console. Write a backup. The database is lost, and the
nodes start on an empty one. Her console is open, or she opens it. The operator runs `cuesta restore` and
`cuesta restore-tokens --all`.
Expected: her console works again.
Bug: the empty database answered 401 `unauthorized`, so the console erased the only copy of her token. She
cannot sign in, or release her ranch, until the staff invite her again.
Control: her console is closed until the restore.
"""

from urllib.parse import urlsplit

from playwright.sync_api import expect

from tests.reproductions.support.clusters import start_cluster
from tests.reproductions.support.commands import run_operator_command, write_backup
from tests.reproductions.support.console import click_button, open_console
from tests.reproductions.support.http_proxy import Proxy
from tests.reproductions.support.people import create_invitation
from tests.reproductions.support.ranches import Ranch
from tests.reproductions.support.violations import IS_CONTROL, assert_no_violations


def find_violations(cluster):
    ranch, proxy = (
        Ranch(cluster),
        Proxy(cluster.url),
    )  # The proxy keeps the console's origin across the restart.
    with open_console(ranch, "herds", url=proxy.url) as page:
        page.goto(f"{proxy.url}/console/#invitation={create_invitation(ranch, 'Ana')}")
        click_button(page, "Accept invitation")
        expect(page.get_by_role("link", name="Emergency")).to_be_visible()
        path = write_backup(cluster)
        if IS_CONTROL:
            page.goto("about:blank")
        cluster.lose_database()
        proxy.upstream = urlsplit(cluster.url).netloc
        page.wait_for_timeout(4000)
        for arguments in [("restore", path), ("restore-tokens", "--all")]:
            exit_status, output = run_operator_command(cluster, *arguments)
            assert exit_status == 0, output
        page.goto(f"{proxy.url}/console/")
        page.wait_for_selector("nav.tabs a, main.sign-in")
        if page.get_by_text("Sign in to Cuesta").count():
            yield (
                "the console is signed out, although the token is "
                f"{ranch.call_api('GET', '/tokens')['items'][0]['status']}"
            )


def test_empty_database_erases_console_token():
    with start_cluster() as cluster:
        assert_no_violations(find_violations(cluster))
