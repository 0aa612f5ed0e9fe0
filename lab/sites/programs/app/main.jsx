import {lazy, Suspense} from "react";
import {createRoot} from "react-dom/client";
import {createBrowserRouter, Link, RouterProvider, useLoaderData} from "react-router-dom";

const Sighting = lazy(() => import("./sighting.jsx"));
const List = () => useLoaderData().map(({id, title}) => <p key={id}><Link to={`/sightings/${id}`}>{title}</Link></p>);
const data = name => fetch(`//data.test/${name}.json`);

createRoot(document.getElementById("root")).render(<RouterProvider router={createBrowserRouter([
  {path: "/", element: <List/>, loader: () => data("sightings")},
  {path: "/sightings/:id", element: <Suspense><Sighting/></Suspense>, loader: ({params}) => data(`sightings/${params.id}`)},
])}/>);
