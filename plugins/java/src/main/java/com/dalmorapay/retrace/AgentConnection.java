package com.dalmorapay.retrace;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One persistent HTTP/1.0 connection, for one thread. It posts nothing on a socket until the peer
 * has proved there that it is an agent. The JDK's clients would reconnect unnoticed, and be traced.
 */
final class AgentConnection implements Closeable {
  static final int REQUEST_TIMEOUT_MILLIS = 12_000; // The agent answers within 10 s.

  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_RETRY_AFTER_SECONDS = 60;
  private static final Pattern STATUS = Pattern.compile("http/1\\.\\d (\\d{3})");
  private static final Pattern LENGTH = Pattern.compile("\ncontent-length: *(\\d{1,9})");
  private static final Pattern RETRY_AFTER = Pattern.compile("\nretry-after: *(\\d{1,9}) *\r");

  static final class Response {
    int status;
    int retryAfterMillis; // Zero unless Retry-After is in seconds.
    String body;

    JsonObject parseJson() {
      return JsonParser.parseString(body).getAsJsonObject();
    }
  }

  private final Agent agent;
  private Socket socket; // Null if closed.
  private InputStream input;

  AgentConnection(Agent agent) {
    this.agent = agent;
  }

  /** Connects if necessary and updates the agent's settings. It throws for any other peer. */
  void fetchSettings() throws IOException {
    try {
      if (socket == null) {
        openSocket(new Socket(Proxy.NO_PROXY));
      }
      agent.loadSettings(sendRequest("GET /api/v1/propagation", "", new byte[0], 0));
    } catch (IOException | Error e) {
      close();
      throw e;
    }
  }

  /** Posts the first {@code length} bytes of {@code body}. */
  Response postBody(String path, String contentType, byte[] body, int length) throws IOException {
    if (socket == null) {
      fetchSettings();
    }
    try {
      return sendRequest("POST " + path, "Content-Type: " + contentType + "\r\n", body, length);
    } catch (IOException | Error e) {
      close();
      throw e;
    }
  }

  /** Connects {@code unconnected}, and asks that it become the visit stream of this process. */
  Response requestVisitStream(Socket unconnected, String processId) throws IOException {
    openSocket(unconnected);
    fetchSettings();
    JsonObject fields = new JsonObject();
    fields.addProperty("process", processId);
    fields.addProperty("address", unconnected.getLocalAddress().getHostAddress());
    fields.addProperty("port", unconnected.getLocalPort());
    byte[] body = fields.toString().getBytes(StandardCharsets.UTF_8);
    return sendRequest(
        "POST /api/v1/visits", "Content-Type: application/json\r\n", body, body.length);
  }

  private void openSocket(Socket unconnected) throws IOException {
    socket = unconnected;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(REQUEST_TIMEOUT_MILLIS);
    socket.connect(
        new InetSocketAddress(agent.url.getHost(), Agent.getPort(agent.url)),
        REQUEST_TIMEOUT_MILLIS);
    input = new BufferedInputStream(socket.getInputStream());
  }

  private Response sendRequest(String target, String headers, byte[] body, int length)
      throws IOException {
    if (socket == null) {
      throw new EOFException("the peer closed the connection");
    }
    String head = target + " HTTP/1.0\r\n" + agent.headers + headers;
    head += "Content-Length: " + length + "\r\n\r\n";
    socket.getOutputStream().write(head.getBytes(StandardCharsets.ISO_8859_1));
    socket.getOutputStream().write(body, 0, length);
    return readResponse();
  }

  private Response readResponse() throws IOException {
    String head = readHead();
    Matcher status = STATUS.matcher(head);
    if (!status.lookingAt()) {
      throw new IOException("the response is not HTTP/1");
    }
    Matcher length = LENGTH.matcher(head);
    boolean hasLength = length.find();
    int byteCount = hasLength ? Integer.parseInt(length.group(1)) : MAX_RESPONSE_BYTES;
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (int next; body.size() < byteCount && (next = input.read()) >= 0; ) {
      body.write(next);
    }
    if (hasLength && body.size() < byteCount) {
      throw new EOFException("the connection closed within the response");
    }
    if (!hasLength || !head.contains("\nconnection: keep-alive")) {
      close();
    }
    Response response = new Response();
    response.status = Integer.parseInt(status.group(1));
    response.body = body.toString("UTF-8");
    Matcher retryAfter = RETRY_AFTER.matcher(head);
    int retryAfterSeconds = retryAfter.find() ? Integer.parseInt(retryAfter.group(1)) : 0;
    response.retryAfterMillis = Math.min(retryAfterSeconds, MAX_RETRY_AFTER_SECONDS) * 1000;
    return response;
  }

  /** Returns the status line and the headers in lower case. */
  private String readHead() throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = input.read();
      if (next < 0 || head.length() > MAX_RESPONSE_BYTES) {
        throw new EOFException("the connection closed before the response");
      }
      head.append((char) next);
    }
    return head.toString().toLowerCase(Locale.ROOT);
  }

  @Override
  public void close() throws IOException {
    Socket closing = socket;
    socket = null;
    if (closing != null) {
      closing.close();
    }
  }
}
