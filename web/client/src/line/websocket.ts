import { type Dial, sendOrDrop, webSocketUrl } from "./line.js";

/** A browser's. It cannot pin a certificate. */
export const dialWebSocket: Dial = (route, listener) => {
  if (route.mustPin) {
    const refusal = setTimeout(() => listener.closed());
    return { send() {}, close: () => clearTimeout(refusal) };
  }
  const socket = new WebSocket(webSocketUrl(route));
  socket.binaryType = "arraybuffer";
  socket.onopen = () => listener.opened("WebSocket");
  socket.onmessage = ({ data }) => listener.received(new Uint8Array(data));
  socket.onclose = () => listener.closed();
  return {
    send: (packet) => sendOrDrop(socket, packet),
    close() {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    },
  };
};
