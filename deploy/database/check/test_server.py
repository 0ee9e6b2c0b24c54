"""The server behind a member's two open ports."""

import contextlib
import socket
import unittest

from supervisor import server, web


class ServerTest(unittest.TestCase):
    def setUp(self):
        self.address = server.start("127.0.0.1:0", ["/up", "/down"], {"/up": (200, b"{}")}.get)
        self.name = "%s:%d" % self.address

    def test_it_only_reads_the_paths_that_it_was_given(self):
        self.assertEqual(web.ask(self.name, "/up"), {})
        self.assertIsNone(web.request(self.name, "/down"))
        self.assertEqual(web.request(self.name, "/restart")[0], 403)
        with socket.create_connection(self.address) as caller:
            caller.sendall(b"POST /up HTTP/1.1\r\n\r\n")
            self.assertIn(b" 403 ", caller.recv(100))

    def test_silent_and_slow_callers_make_room_for_others(self):
        with contextlib.ExitStack() as callers:
            for number in range(3 * server.CONNECTIONS_MAX):
                caller = callers.enter_context(socket.create_connection(self.address))
                caller.sendall(b"GET /up HTTP/1.1\r\n"[:number % 19])
            self.assertEqual(web.ask(self.name, "/up"), {})
