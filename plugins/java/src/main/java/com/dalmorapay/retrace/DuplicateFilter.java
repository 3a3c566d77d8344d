package com.dalmorapay.retrace;

import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Discards the spans of a stock OTLP exporter while it would send the agent uncounted copies. */
final class DuplicateFilter implements SpanExporter {
  private static final int CONNECT_TIMEOUT_MILLIS = 8000; // About as long as the exporter retries.
  // A killed agent leaves a probe unanswered, but so does a TLS server, each time.
  private static final int MAX_UNANSWERED_PROBES = 4;
  // HTTP/2: the preface, SETTINGS, and HEADERS that end the stream.
  private static final String IDENTIFY_REQUEST =
      "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
          + "\0\0\0\4\0\0\0\0\0"
          + "\0\0\71\1\5\0\0\0\1\203\206\4\27/retrace.Agent/Identify\1\tlocalhost"
          + "\17\20\20application/grpc";
  private static final int DATA_FRAME = 0;
  private static final int RST_STREAM_FRAME = 3;
  // An exporter has no getter for its endpoint, which a customizer may have changed.
  private static final Pattern ENDPOINT_FIELD = Pattern.compile("[{ ]endpoint=([^, }]+)");

  private final SpanExporter delegate;
  private final URI endpoint;
  private final boolean isGrpc;
  private final Agent agent;
  private Boolean isAgent; // Null until an answer, or MAX_UNANSWERED_PROBES.
  private int unansweredCount;
  private long nextProbeMillis;

  private DuplicateFilter(SpanExporter delegate, URI endpoint, boolean isGrpc, Agent agent) {
    this.delegate = delegate;
    this.endpoint = endpoint;
    this.isGrpc = isGrpc;
    this.agent = agent;
  }

  /** Returns {@code stock} itself unless it is an OTLP exporter that may point at {@code agent}. */
  static SpanExporter wrapExporter(SpanExporter stock, Agent agent) {
    String name = stock.getClass().getSimpleName();
    boolean isGrpc = name.equals("OtlpGrpcSpanExporter");
    if (!isGrpc && !name.equals("OtlpHttpSpanExporter")) {
      return stock;
    }
    Matcher endpoint = ENDPOINT_FIELD.matcher(stock.toString());
    URI url = endpoint.find() ? Agent.parseUrl(endpoint.group(1)) : null;
    boolean isSameHost = url != null && Agent.isSameHost(url.getHost(), agent.url.getHost());
    return isSameHost && (isGrpc || Agent.getPort(url) == Agent.getPort(agent.url))
        ? new DuplicateFilter(stock, url, isGrpc, agent)
        : stock;
  }

  /** Always exports a span that the plug-in does not send, as after its sampler was replaced. */
  @Override
  public CompletableResultCode export(Collection<SpanData> spans) {
    List<SpanData> uncounted = new ArrayList<>();
    for (SpanData span : spans) {
      if (SpanState.find(span.getSpanContext()) == null) {
        uncounted.add(span);
      }
    }
    CompletableResultCode result = uncounted.size() == spans.size() ? null : interceptExport();
    if (result == null) {
      return delegate.export(spans);
    }
    return uncounted.isEmpty()
        ? result
        : CompletableResultCode.ofAll(Arrays.asList(result, delegate.export(uncounted)));
  }

  /**
   * Returns the result of a batch's counted spans, or null if the stock exporter must send them. A
   * batch waits for the first connection here, because the stock exporter's retry could reach a
   * starting agent.
   */
  private synchronized CompletableResultCode interceptExport() {
    agent.refreshStaleIdentity();
    Integer grpcPort = agent.grpcPort;
    if (agent.isForeign || isGrpc && grpcPort != null && grpcPort != Agent.getPort(endpoint)) {
      return null;
    }
    if (!isGrpc && grpcPort != null) {
      return CompletableResultCode.ofSuccess();
    }
    long deadlineMillis = Threads.readClockMillis() + CONNECT_TIMEOUT_MILLIS;
    while (Threads.readClockMillis() >= nextProbeMillis && !probePeer() && isAgent == null) {
      if (Threads.readClockMillis() > deadlineMillis) {
        return CompletableResultCode.ofFailure();
      }
      try {
        Thread.sleep(Exporter.EXPORT_INTERVAL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return CompletableResultCode.ofFailure();
      }
    }
    return isAgent && agent.grpcPort != null ? CompletableResultCode.ofSuccess() : null;
  }

  /** Reports whether the endpoint is reachable and known. With no answer, isAgent is kept. */
  private boolean probePeer() {
    try (Socket socket = openSocket(endpoint);
        AgentConnection connection = new AgentConnection(agent)) {
      try {
        isAgent = !isGrpc || identifyAgent(socket);
      } catch (IOException e) {
        if (isAgent == null
            && (e instanceof SocketTimeoutException && isAgentPaused()
                || ++unansweredCount < MAX_UNANSWERED_PROBES)) {
          return false;
        }
        isAgent = Boolean.TRUE.equals(isAgent);
      }
      nextProbeMillis = Threads.readClockMillis() + Exporter.SETTINGS_INTERVAL_MILLIS;
      if (isAgent && agent.grpcPort == null) {
        connection.fetchSettings();
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Reports whether the agent's HTTP port accepts a connection and leaves a request unanswered. */
  private boolean isAgentPaused() {
    try (Socket socket = openSocket(agent.url)) {
      socket.getOutputStream().write("HEAD / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      try {
        socket.getInputStream().read();
        return false;
      } catch (SocketTimeoutException e) {
        return true;
      }
    } catch (IOException e) {
      return false;
    }
  }

  /** Tries each address of the host, as the stock exporter does. */
  private static Socket openSocket(URI endpoint) throws IOException {
    IOException failure = null;
    for (InetAddress address : InetAddress.getAllByName(endpoint.getHost())) {
      Socket socket = new Socket(Proxy.NO_PROXY);
      try {
        socket.setSoTimeout(Recorder.FLUSH_TIMEOUT_MILLIS);
        socket.connect(
            new InetSocketAddress(address, Agent.getPort(endpoint)), Recorder.FLUSH_TIMEOUT_MILLIS);
        return socket;
      } catch (IOException e) {
        socket.close();
        failure = e;
      }
    }
    throw failure;
  }

  private static boolean identifyAgent(Socket socket) throws IOException {
    socket.getOutputStream().write(IDENTIFY_REQUEST.getBytes(StandardCharsets.ISO_8859_1));
    DataInputStream frames = new DataInputStream(socket.getInputStream());
    while (frames.readByte() == 0) { // The first byte of a frame's length.
      byte[] payload = new byte[frames.readUnsignedShort()];
      int type = frames.readByte();
      int flags = frames.readByte();
      boolean endsStream = frames.readInt() != 0 && (flags & 1) != 0;
      frames.readFully(payload);
      if (type == DATA_FRAME || type == RST_STREAM_FRAME || endsStream) {
        return new String(payload, StandardCharsets.ISO_8859_1).endsWith("retrace-agent");
      }
    }
    return false;
  }

  @Override
  public CompletableResultCode flush() {
    return delegate.flush();
  }

  @Override
  public CompletableResultCode shutdown() {
    return delegate.shutdown();
  }
}
