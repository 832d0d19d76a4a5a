# Rendering again moved the public port to 443

An independent tester noticed that the upgrade's `cuesta deploy render` omits `--https-port`, which was not remembered. The command now
reads its default from the previous rendering's `nginx.conf`, the one record that every release has left. That costs nothing. The test
is `test_second_render_keeps_the_https_port`.
