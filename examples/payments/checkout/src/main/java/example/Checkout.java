package example;

import com.dalmorapay.retrace.Retrace;
import com.rabbitmq.client.AMQP;
import com.rabbitmq.client.Channel;
import com.rabbitmq.client.Connection;
import com.rabbitmq.client.ConnectionFactory;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.api.trace.Span;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The edge service. It checks and authorizes a payment, orders a receipt, and triggers if slow. */
public final class Checkout {
  private static final Duration SLOW_THRESHOLD = Duration.ofMillis(500);

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Connection broker;

  private Checkout(Connection broker) {
    this.broker = broker;
  }

  /** Serves on the port in the variable PORT. */
  public static void main(String[] arguments) throws Exception {
    ConnectionFactory factory = new ConnectionFactory();
    factory.setUri(System.getenv("BROKER_URL"));
    Connection broker = factory.newConnection();
    // A message that expires in this queue moves to the queue "receipts".
    Map<String, Object> routing =
        Map.of("x-dead-letter-exchange", "", "x-dead-letter-routing-key", "receipts");
    broker.createChannel().queueDeclare("scheduled_receipts", true, false, false, routing);

    int port = Integer.parseInt(System.getenv("PORT"));
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", port), 0);
    server.createContext("/", new Checkout(broker)::handleRequest);
    server.setExecutor(Executors.newCachedThreadPool());
    server.start();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    long startNanos = System.nanoTime();
    int status;
    try {
      status = processPayment(Objects.toString(exchange.getRequestURI().getRawQuery(), ""));
    } catch (IOException | InterruptedException | TimeoutException e) {
      Span.current().recordException(e);
      status = 502;
    }
    if (System.nanoTime() - startNanos > SLOW_THRESHOLD.toNanos()) {
      Retrace.trigger("slow").thenAccept(result -> System.out.println("trigger: " + result));
    }
    byte[] body =
        (Span.current().getSpanContext().getTraceId() + "\n").getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private int processPayment(String query)
      throws IOException, InterruptedException, TimeoutException {
    int delayMillis = getNumber(query, "checkout_delay_ms");
    if (delayMillis > 0) {
      System.out.println("delaying " + Span.current().getSpanContext().getTraceId());
      Thread.sleep(delayMillis);
    }
    int status = callService("risk", query);
    if (status == 200) {
      status = callService("authorizer", query);
    }
    String expiration = Integer.toString(getNumber(query, "broker_delay_ms"));
    try (Channel channel = broker.createChannel()) {
      channel.basicPublish(
          "",
          "scheduled_receipts",
          new AMQP.BasicProperties.Builder().expiration(expiration).build(),
          query.getBytes(StandardCharsets.UTF_8));
    }
    return status;
  }

  private int callService(String name, String query) throws IOException, InterruptedException {
    URI url = URI.create(System.getenv("PROXY_URL") + "/" + name + "?" + query);
    HttpRequest request =
        HttpRequest.newBuilder(url).POST(HttpRequest.BodyPublishers.noBody()).build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  private static int getNumber(String query, String name) {
    Matcher matcher = Pattern.compile("\\b" + name + "=(\\d{1,9})").matcher(query);
    return matcher.find() ? Integer.parseInt(matcher.group(1)) : 0;
  }
}
