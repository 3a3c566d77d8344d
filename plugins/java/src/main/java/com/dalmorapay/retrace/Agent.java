package com.dalmorapay.retrace;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The address of the local agent, and its latest answer to GET /api/v1/propagation. */
final class Agent {
  private static final List<String> LOOPBACK_HOSTS =
      Arrays.asList("localhost", "127.0.0.1", "[::1]");

  final URI url;
  final String headers; // Of every request.

  volatile String token = "";
  volatile Pattern externalAddresses;
  volatile boolean isForeign; // The latest peer did not prove that it is an agent.
  volatile Integer grpcPort; // Null unless the latest peer was an agent.
  volatile boolean hasQueue; // The socket supplies token and externalAddresses.

  private volatile long nextIdentityMillis = Long.MAX_VALUE;

  Agent(String url, String bearerToken) {
    this.url = parseUrl(url);
    if (this.url == null || !"http".equalsIgnoreCase(this.url.getScheme())) {
      throw new IllegalArgumentException(
          "RETRACE_AGENT_URL=\"" + url + "\" is not of the form http://HOST:PORT");
    }
    if (!bearerToken.matches("[!-~]*")) {
      throw new IllegalArgumentException("RETRACE_AGENT_TOKEN is not one word of printable ASCII");
    }
    headers =
        ("Host: " + this.url.getHost() + ":" + getPort(this.url))
            + (bearerToken.isEmpty() ? "" : "\r\nAuthorization: Bearer " + bearerToken)
            + "\r\nConnection: keep-alive\r\n";
  }

  /** Returns null unless {@code url} is a URL with a host. */
  static URI parseUrl(String url) {
    try {
      URI parsed = new URI(url);
      return parsed.getHost() == null || parsed.getPort() > 65_535 ? null : parsed;
    } catch (URISyntaxException e) {
      return null;
    }
  }

  static int getPort(URI url) {
    return url.getPort() >= 0 ? url.getPort() : "https".equals(url.getScheme()) ? 443 : 80;
  }

  /** Throws unless {@code response} is that of an agent. */
  void loadSettings(AgentConnection.Response response) throws IOException {
    if (response.status >= 500) {
      throw new IOException("status " + response.status);
    }
    nextIdentityMillis = Threads.readClockMillis() + Exporter.SETTINGS_INTERVAL_MILLIS;
    try {
      JsonObject fields = response.parseJson();
      Pattern pattern = parseExternalAddresses(fields);
      String newToken = fields.get("token").getAsString();
      if (!hasQueue) {
        externalAddresses = pattern;
        token = newToken;
      }
      grpcPort = fields.has("grpc_port") ? fields.get("grpc_port").getAsInt() : 0;
      isForeign = false;
    } catch (RuntimeException e) {
      if (!hasQueue) {
        token = "";
      }
      grpcPort = null;
      isForeign = true;
      throw new IOException(
          "the peer is not a Retrace agent, or refuses RETRACE_AGENT_TOKEN: GET"
              + " /api/v1/propagation has status "
              + response.status);
    }
  }

  /** Takes a message of the socket. A restarting agent first sends one with no token. */
  void loadPropagation(JsonObject fields) {
    String newToken = fields.get("token").getAsString();
    if (!newToken.isEmpty()) {
      externalAddresses = parseExternalAddresses(fields);
      token = newToken;
    }
  }

  private static Pattern parseExternalAddresses(JsonObject fields) {
    String expression = fields.get("external_addresses").getAsString();
    return expression.isEmpty() ? null : Pattern.compile(expression);
  }

  /** Reports whether an agent answers at {@link #url}. */
  boolean fetchIdentity() {
    try (AgentConnection connection = new AgentConnection(this)) {
      connection.fetchSettings();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Asks in the background who listens at {@link #url}, which only the OTLP exporter polls. */
  void refreshStaleIdentity() {
    if (hasQueue && Threads.readClockMillis() >= nextIdentityMillis) {
      nextIdentityMillis = Threads.readClockMillis() + Exporter.SETTINGS_INTERVAL_MILLIS;
      Threads.createDaemonThread("retrace-identity", this::fetchIdentity).start();
    }
  }

  /** Reports whether a destination is declared external. {@code port} may be null. */
  boolean isExternal(String address, Object port) {
    Pattern pattern = externalAddresses;
    String host = address.toLowerCase(Locale.ROOT);
    return pattern != null
        && (pattern.matcher(host).matches() || pattern.matcher(host + ":" + port).matches());
  }

  static boolean isSameHost(String first, String second) {
    return first.equals(second) || LOOPBACK_HOSTS.containsAll(Arrays.asList(first, second));
  }
}
