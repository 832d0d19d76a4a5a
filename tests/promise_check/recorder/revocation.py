"""Creates, uses and revokes tokens during the faults."""

import time

from tests.promise_check.recorder.readers import receive_updates


def revoke_tokens(client):
    while not client.run.is_settling.wait(client.generator.uniform(1, 5)):
        name = f"person-{client.generator.getrandbits(32):x}"
        token = client.call_api("POST", "/tokens", {"name": name, "role": "farmer"})
        client.run.start_thread(hold_stream, client, token)
        use_token(client, token)
        client.call_api("DELETE", f"/tokens/{token['id']}")
        client.write_record("revocation", token_id=token["id"])
        use_token(client, token)


def hold_stream(client, token):
    """Each message of a stream counts as a request that was sent when its statuses were read."""
    for read_at, _ in receive_updates(client.choose_url(), token["token"], client.ranch.ranch_id):
        client.write_record("token_use", token_id=token["id"], sent_at=read_at, status=200)
        if client.run.is_finished.is_set():
            break


def use_token(client, token):
    """Send a request to every URL, so that any cache would have the token."""

    def send_request(url):
        sent_at = time.time()
        status = client.ranch.send_request("GET", "/collars", url=url, token=token["token"], timeout_s=4)[0]
        client.write_record("token_use", token_id=token["id"], sent_at=sent_at, status=status)

    urls = set(client.run.deployment.list_api_urls())
    for thread in [client.run.start_thread(send_request, url) for url in urls]:
        thread.join()
