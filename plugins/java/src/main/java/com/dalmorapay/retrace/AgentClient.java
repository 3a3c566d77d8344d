package com.dalmorapay.retrace;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.opentelemetry.api.impl.InstrumentationUtil;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.Scope;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.List;

/** Sends HTTP requests to the local agent. It is thread-safe. */
final class AgentClient {
  static final int REQUEST_TIMEOUT_MILLIS = 12_000; // The agent answers within 10 s.

  private static final List<String> LOOPBACK_HOSTS =
      Arrays.asList("localhost", "127.0.0.1", "[::1]");
  private static final List<Integer> OTLP_PORTS = Arrays.asList(4317, 4318);

  static final class Response {
    final int status;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();

    private Response(HttpURLConnection connection) throws IOException {
      status = connection.getResponseCode();
      try (InputStream input =
          status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
        byte[] buffer = new byte[256];
        for (int count; input != null && (count = input.read(buffer)) >= 0; ) {
          body.write(buffer, 0, count);
        }
      }
    }

    JsonObject parseJson() throws IOException {
      return JsonParser.parseString(body.toString("UTF-8")).getAsJsonObject();
    }
  }

  final URI url;
  private final String bearerToken;

  AgentClient(String url, String bearerToken) {
    this.url = parseUrl(url);
    this.bearerToken = bearerToken;
    if (this.url == null || !"http".equalsIgnoreCase(this.url.getScheme())) {
      throw new IllegalArgumentException(
          "RETRACE_AGENT_URL=\"" + url + "\" is not of the form http://HOST:PORT");
    }
    if (!bearerToken.matches("[!-~]*")) {
      throw new IllegalArgumentException("RETRACE_AGENT_TOKEN is not one word of printable ASCII");
    }
  }

  /** Returns null unless {@code url} is a URL with a host. */
  private static URI parseUrl(String url) {
    try {
      URI parsed = new URI(url);
      return parsed.getHost() == null || parsed.getPort() > 65_535 ? null : parsed;
    } catch (URISyntaxException e) {
      return null;
    }
  }

  /** Reports whether {@code endpoint} is the URL of an OTLP listener of the agent. */
  boolean hasEndpoint(String endpoint) {
    URI other = parseUrl(endpoint);
    return other != null
        && isEquivalent(other.getHost(), url.getHost(), LOOPBACK_HOSTS)
        && isEquivalent(other.getPort(), url.getPort(), OTLP_PORTS);
  }

  private static <T> boolean isEquivalent(T first, T second, List<T> aliases) {
    return first.equals(second) || aliases.contains(first) && aliases.contains(second);
  }

  /** POSTs {@code body}, or GETs if it is null. The request has no span and no metrics. */
  Response sendRequest(String path, String contentType, ByteArrayOutputStream body)
      throws IOException {
    Context[] untraced = new Context[1];
    InstrumentationUtil.suppressInstrumentation(() -> untraced[0] = Context.current());
    Scope scope = untraced[0].makeCurrent();
    try {
      HttpURLConnection connection =
          (HttpURLConnection) url.resolve(path).toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(REQUEST_TIMEOUT_MILLIS);
      connection.setReadTimeout(REQUEST_TIMEOUT_MILLIS);
      if (!bearerToken.isEmpty()) {
        connection.setRequestProperty("Authorization", "Bearer " + bearerToken);
      }
      if (body != null) {
        connection.setRequestProperty("Content-Type", contentType);
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(body.size());
        body.writeTo(connection.getOutputStream());
      }
      return new Response(connection);
    } finally {
      scope.close();
    }
  }
}
