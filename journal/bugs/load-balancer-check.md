# The deployment check ignored the load balancers

An independent tester gave two hosts an expired public certificate, and stopped nginx on the third. `cuesta deploy check` said
`ok` on every line.

It reached the nodes directly, and read only its own host's certificate files. It now also connects to the public port of each
host, and checks the expiry of the certificate that is served. It cannot verify the name, which the deployment does not record.

The test is `test_check_reports_each_load_balancer_that_is_down_or_about_to_expire` in `tests/cluster/test_deployment.py`.
