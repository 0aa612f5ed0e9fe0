export default function Front() {
  return <h1>Notes from the shore</h1>;
}
