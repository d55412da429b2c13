from concurrent.futures import ThreadPoolExecutor

from stepmark.reader.client import ControlClient
from stepmark.transport.handshake import Credentials
from stepmark.transport.sockets import authenticate_client, create_listener
from tests.tls_files import create_tls_files


def test_certificate_of_another_authority_is_named(tmp_path):
    own, other = (Credentials("token", tls=create_tls_files(tmp_path / name)) for name in "ab")
    with create_listener("127.0.0.1", 0) as listener, ThreadPoolExecutor(1) as executor:
        listener.settimeout(60)
        executor.submit(lambda: authenticate_client(listener.accept()[0], other))
        client = ControlClient([listener.getsockname()], own, timeout_seconds=60)
        assert client.get_status() is None
    assert "certificate verify failed" in client.authentication_error
