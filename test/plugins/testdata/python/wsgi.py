"""An application for uWSGI that makes one span for each request."""

from opentelemetry.instrumentation.wsgi import OpenTelemetryMiddleware


@OpenTelemetryMiddleware
def application(_environment, start_response):
    start_response("200 OK", [])
    return [b""]
